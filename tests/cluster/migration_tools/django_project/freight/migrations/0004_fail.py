from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("freight", "0003_change_types")]
    operations = [
        migrations.AddField("Parcel", "volume", models.IntegerField(null=True)),
        migrations.RunSQL("UPDATE freight_parcel SET volume = 1, priority = 2"),
        migrations.AlterField("Parcel", "volume", models.IntegerField(unique=True)),
    ]
