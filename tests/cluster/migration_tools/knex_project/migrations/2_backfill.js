exports.up = async (knex) => {
  if (await knex.schema.hasColumn('parcels', 'code')) throw new Error('the column exists');
  await knex.schema.alterTable('parcels', (table) => table.string('code', 20));
  const {code} = await knex('parcels').columnInfo();
  await knex('parcels').update({code: `${code.type} ${code.maxLength}`});
  await knex.schema.alterTable('parcels', (table) => {
    table.string('code', 30).notNullable().alter();
    table.unique('code');
  });
};

exports.down = (knex) => knex.schema.alterTable('parcels', (table) => table.dropColumn('code'));
