import sqlalchemy as sa
from alembic import op

revision = "4"
down_revision = "3"


def upgrade():
    op.add_column("parcels", sa.Column("volume", sa.Integer))
    op.execute("UPDATE parcels SET volume = 0, weight_kg = 0")
    op.create_check_constraint("violated", "parcels", "volume > 0")
