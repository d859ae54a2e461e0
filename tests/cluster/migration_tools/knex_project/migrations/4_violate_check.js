exports.up = async (knex) => {
  await knex.schema.alterTable('parcels', (table) => table.integer('volume'));
  await knex('parcels').update({volume: 0, weight_kg: 0});
  await knex.schema.alterTable('parcels', (table) => table.check('volume > 0', [], 'violated'));
};

exports.down = (knex) => knex.schema.alterTable('parcels', (table) => table.dropColumn('volume'));
