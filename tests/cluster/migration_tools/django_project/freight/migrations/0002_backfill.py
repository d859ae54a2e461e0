from django.db import migrations, models


def set_codes(apps, schema_editor):
    for parcel in apps.get_model("freight", "Parcel").objects.select_related("depot"):
        parcel.code = f"{parcel.depot.name}-{parcel.id}"
        parcel.save()


class Migration(migrations.Migration):
    dependencies = [("freight", "0001_initial")]
    operations = [
        migrations.AddField("Parcel", "code", models.CharField(max_length=20, null=True)),
        migrations.AddField("Parcel", "priority", models.PositiveIntegerField(default=1)),
        migrations.RunPython(set_codes, migrations.RunPython.noop),
        migrations.AlterField("Parcel", "code", models.CharField(max_length=20, unique=True)),
        migrations.AddIndex("Parcel", models.Index(fields=["-priority"], name="by_priority")),
        migrations.AlterUniqueTogether("Parcel", {("depot", "code")}),
        migrations.AddConstraint("Parcel", models.CheckConstraint(
            check=models.Q(priority__lt=10), name="low_priority")),
    ]
