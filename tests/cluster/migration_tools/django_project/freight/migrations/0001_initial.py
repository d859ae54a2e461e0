from django.db import migrations, models


def add_parcels(apps, schema_editor):
    depot = apps.get_model("freight", "Depot").objects.create(name="Basel")
    for weight in ("5", "12"):
        apps.get_model("freight", "Parcel").objects.create(depot=depot, weight=weight)


class Migration(migrations.Migration):
    dependencies = [("auth", "0012_alter_user_first_name_max_length")]
    operations = [
        migrations.CreateModel("Depot", [
            ("id", models.AutoField(primary_key=True)),
            ("name", models.CharField(max_length=50, unique=True)),
            ("managers", models.ManyToManyField("auth.User"))]),
        migrations.CreateModel("Parcel", [
            ("id", models.BigAutoField(primary_key=True)),
            ("weight", models.CharField(max_length=10)),
            ("details", models.JSONField(default=dict)),
            ("depot", models.ForeignKey("freight.Depot", on_delete=models.CASCADE))]),
        migrations.RunPython(add_parcels, migrations.RunPython.noop),
    ]
