#include "metadata/legacy_schema.h"

#include <string_view>
#include <utility>

namespace kintsugi::metadata {
namespace {

using rpc::SchemaStep;

// All that version 0.3 generated. The object's name follows the prefix.
constexpr std::pair<std::string_view, SchemaStep::Kind> kPrefixes[] = {
    {"CREATE TABLE ", SchemaStep::CREATE_TABLE},
    {"ALTER TABLE ", SchemaStep::ADD_COLUMN},
    {"INSERT INTO ", SchemaStep::COPY_ROWS},
    {"DROP TABLE IF EXISTS ", SchemaStep::DROP_TABLE},
    {"DROP TABLE ", SchemaStep::DROP_TABLE},
    {"CREATE INDEX ", SchemaStep::CREATE_INDEX},
    {"CREATE UNIQUE INDEX ", SchemaStep::CREATE_INDEX},
    {"DROP INDEX ", SchemaStep::DROP_INDEX},
    {"CREATE TRIGGER ", SchemaStep::CREATE_TRIGGER},
    {"DROP TRIGGER IF EXISTS ", SchemaStep::DROP_TRIGGER},
    {"DROP TRIGGER ", SchemaStep::DROP_TRIGGER},
};
constexpr std::string_view kRebuiltTableSuffix = "_old";

void Classify(SchemaStep& step) {
  for (const auto& [prefix, kind] : kPrefixes) {
    if (!step.sql().starts_with(prefix)) continue;
    const std::string_view tail = std::string_view(step.sql()).substr(prefix.size());
    std::string_view name = tail.substr(0, tail.find_first_of(" ("));
    step.set_kind(kind);
    if (tail.substr(name.size()).starts_with(" RENAME TO "))
      step.set_kind(SchemaStep::RENAME_TABLE);
    if (kind == SchemaStep::DROP_TABLE && name.ends_with(kRebuiltTableSuffix)) {
      name.remove_suffix(kRebuiltTableSuffix.size());
      step.set_kind(SchemaStep::DROP_REBUILT_TABLE);
    }
    return step.set_name(std::string(name));
  }
}

}  // namespace

void ConvertLegacyStatements(const google::protobuf::RepeatedPtrField<std::string>& statements,
                             rpc::SchemaSteps& steps) {
  for (const std::string& sql : statements) {
    SchemaStep& step = *steps.Add();
    step.set_sql(sql);
    Classify(step);
  }
}

}  // namespace kintsugi::metadata
