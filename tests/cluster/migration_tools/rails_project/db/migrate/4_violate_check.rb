class ViolateCheck < ActiveRecord::Migration[6.1]
  def up
    add_column :parcels, :volume, :integer
    execute "UPDATE parcels SET volume = 0, weight_kg = 0"
    add_check_constraint :parcels, "volume > 0", name: "violated"
  end
end
