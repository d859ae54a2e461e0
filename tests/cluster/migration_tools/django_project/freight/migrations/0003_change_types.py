from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("freight", "0002_backfill")]
    operations = [
        migrations.AlterField("Depot", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Parcel", "weight", models.IntegerField()),
        migrations.RenameField("Parcel", "weight", "weight_kg"),
        migrations.RenameModel("Depot", "Hub"),
    ]
