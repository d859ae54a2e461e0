class Backfill < ActiveRecord::Migration[6.1]
  class Parcel < ActiveRecord::Base; end

  def change
    add_column :parcels, :code, :string, limit: 20
    up_only do
      Parcel.reset_column_information
      Parcel.find_each { |parcel| parcel.update!(code: "P#{parcel.id}") }
    end
    change_column_null :parcels, :code, false
    add_index :parcels, [:code, :status], unique: true, order: { status: :desc }
    add_check_constraint :parcels, "id > 0", name: "positive_id"
  end
end
