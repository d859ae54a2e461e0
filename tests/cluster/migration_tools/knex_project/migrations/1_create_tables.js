exports.up = async (knex) => {
  await knex.schema.createTable('depots', (table) => {
    table.increments();
    table.string('name').notNullable().unique();
  });
  await knex.schema.createTable('parcels', (table) => {
    table.bigIncrements();
    table.integer('depot_id').references('depots.id').deferrable('deferred').index();
    table.string('weight').comment('In kilograms');
    table.enu('status', ['new', 'sent']).defaultTo('new');
  });
  await knex('parcels').insert({depot_id: 1, weight: '5'});
  await knex('depots').insert({name: 'Basel'});
  await knex.raw('SET CONSTRAINTS ALL IMMEDIATE');
};

exports.down = (knex) => knex.schema.dropTable('parcels').dropTable('depots');
