class ChangeTypes < ActiveRecord::Migration[6.1]
  def change
    reversible do |direction|
      direction.up { change_column :parcels, :weight, :integer, using: "weight::integer" }
      direction.down { change_column :parcels, :weight, :string }
    end
    rename_column :parcels, :weight, :weight_kg
    rename_table :depots, :hubs
  end
end
