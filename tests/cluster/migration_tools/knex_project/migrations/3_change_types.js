exports.up = (knex) => knex.schema
    .alterTable('parcels', (table) => table.integer('weight').alter())
    .alterTable('parcels', (table) => table.renameColumn('weight', 'weight_kg'))
    .renameTable('depots', 'hubs');

exports.down = (knex) => knex.schema
    .renameTable('hubs', 'depots')
    .alterTable('parcels', (table) => table.renameColumn('weight_kg', 'weight'))
    .alterTable('parcels', (table) => table.string('weight').alter());
