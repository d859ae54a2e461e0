import sqlalchemy as sa
from alembic import op

revision = "1"
down_revision = None


def upgrade():
    depots = op.create_table("depots", sa.Column("id", sa.Integer, primary_key=True),
                             sa.Column("name", sa.String(50), nullable=False, unique=True))
    op.bulk_insert(depots, [{"name": "Basel"}, {"name": "Lyon"}])
    op.create_table("parcels", sa.Column("id", sa.BigInteger, primary_key=True),
                    sa.Column("depot_id", sa.Integer, sa.ForeignKey("depots.id"), index=True),
                    sa.Column("weight", sa.Text, comment="In kilograms"))
    op.execute("INSERT INTO parcels (depot_id, weight) SELECT id, id * 5 FROM depots ORDER BY id")


def downgrade():
    op.drop_table("parcels")
    op.drop_table("depots")
