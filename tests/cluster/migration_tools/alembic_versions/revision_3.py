import sqlalchemy as sa
from alembic import op

revision = "3"
down_revision = "2"


def upgrade():
    op.alter_column("parcels", "weight", type_=sa.Numeric(6, 2), new_column_name="weight_kg",
                    postgresql_using="weight::numeric")
    op.rename_table("depots", "hubs")


def downgrade():
    op.rename_table("hubs", "depots")
    op.alter_column("parcels", "weight_kg", type_=sa.Text, new_column_name="weight")
