class CreateTables < ActiveRecord::Migration[6.1]
  class Depot < ActiveRecord::Base; end
  class Parcel < ActiveRecord::Base; end

  def change
    create_table(:depots) { |t| t.string :name, null: false, index: { unique: true } }
    create_table(:audits) { |t| t.timestamps }
    create_table :parcels do |t|
      t.references :depot, foreign_key: { on_delete: :cascade }
      t.string :weight, comment: "In kilograms"
      t.string :status, default: "new"
      t.jsonb :details, default: {}
    end
    up_only { Parcel.create!(depot_id: Depot.create!(name: "Basel").id, weight: "5") }
  end
end
