#include "catalog/definitions.h"

#include <set>

#include "catalog/names.h"

namespace kintsugi::catalog {
namespace {

template <typename Message>
using List = google::protobuf::RepeatedPtrField<Message>;

// SpaceUsedLong() would visit each field by reflection.
template <typename Message>
size_t EstimateElementBytes(size_t count) {
  // The strings, submessages and hash table entries of one definition.
  constexpr size_t kOverheadBytes = 128;
  return count * (sizeof(Message) + kOverheadBytes);
}

// Requires both lists to be in id order.
template <typename Message>
void AddDifferences(const SharedList<Message>& old_list, const SharedList<Message>& new_list,
                    List<Message>& changed_values, CatalogDelta& delta) {
  auto old_value = old_list.begin();
  for (const Message& value : new_list) {
    for (; old_value != old_list.end() && old_value->id() < value.id(); ++old_value) {
      delta.add_removed_ids(old_value->id());
    }
    const bool is_new = old_value == old_list.end() || old_value->id() != value.id();
    if (is_new || !IsSameDefinition(*old_value++, value)) *changed_values.Add() = value;
  }
  for (; old_value != old_list.end(); ++old_value) delta.add_removed_ids(old_value->id());
}

}  // namespace

size_t EstimateOverheadBytes(const Table& table) {
  return EstimateElementBytes<Table>(1) + EstimateElementBytes<Column>(table.columns_size()) +
         EstimateElementBytes<Index>(table.indexes_size()) +
         EstimateElementBytes<Constraint>(table.constraints_size());
}

size_t EstimateOverheadBytes(const Sequence& /*sequence*/) {
  return EstimateElementBytes<Sequence>(1);
}

size_t EstimateOverheadBytes(const UserType& type) {
  return EstimateElementBytes<UserType>(1) +
         EstimateElementBytes<EnumValue>(type.enum_values_size()) +
         EstimateElementBytes<Constraint>(type.domain().checks_size());
}

size_t EstimateHeaderBytes(const CatalogData& header) {
  return header.ByteSizeLong() + EstimateElementBytes<Role>(header.roles_size());
}

Definitions Definitions::FromData(CatalogData data) {
  Definitions definitions;
  definitions.ApplyDelta({}, std::move(data));
  return definitions;
}

CatalogData Definitions::ToData() const {
  CatalogData data;
  MakeDelta({}, &data);
  return data;
}

DefinitionSize Definitions::Measure() const {
  DefinitionSize size{header.ByteSizeLong(), static_cast<int64_t>(EstimateHeaderBytes(header))};
  tables.Measure(size);
  views.Measure(size);
  sequences.Measure(size);
  types.Measure(size);
  return size;
}

CatalogDelta Definitions::MakeDelta(const Definitions& base, CatalogData* data) const {
  CatalogDelta delta;
  *data = header;
  AddDifferences(base.tables, tables, *data->mutable_tables(), delta);
  AddDifferences(base.views, views, *data->mutable_views(), delta);
  AddDifferences(base.sequences, sequences, *data->mutable_sequences(), delta);
  AddDifferences(base.types, types, *data->mutable_types(), delta);
  return delta;
}

void Definitions::ApplyDelta(const CatalogDelta& delta, CatalogData data) {
  const std::set<uint32_t> removed_ids(delta.removed_ids().begin(), delta.removed_ids().end());
  const auto apply = [&](auto& list, auto* field) {
    if (!removed_ids.empty()) {
      list.RemoveIf([&](const auto& value) { return removed_ids.contains(value.id()); });
    }
    for (auto& value : std::exchange(*field, {})) list.Put(std::move(value));
  };
  apply(tables, data.mutable_tables());
  apply(views, data.mutable_views());
  apply(sequences, data.mutable_sequences());
  apply(types, data.mutable_types());
  header = std::move(data);
  AddInitialDatabase(&header);
}

}  // namespace kintsugi::catalog
