import sqlalchemy as sa
from alembic import op

revision = "2"
down_revision = "1"


def upgrade():
    op.add_column("parcels", sa.Column("code", sa.Text))
    op.execute("UPDATE parcels SET code = name || weight FROM depots WHERE depots.id = depot_id")
    op.alter_column("parcels", "code", nullable=False)
    op.create_unique_constraint("unique_code", "parcels", ["code"])
    op.execute("INSERT INTO parcels (code, weight) VALUES ('spare', '1')")


def downgrade():
    op.execute("DELETE FROM parcels WHERE code = 'spare'")
    op.drop_constraint("unique_code", "parcels")
    op.drop_column("parcels", "code")
