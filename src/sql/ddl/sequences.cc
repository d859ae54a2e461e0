#include <charconv>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>

#include "catalog/sequence_values.h"
#include "sql/ddl/edits.h"

namespace kintsugi::sql::ddl {
namespace {

using Options = std::map<std::string, const pg_query::DefElem*>;

int64_t GetTypeMaximum(types::Oid type) {
  if (type == types::oid::kInt2) return std::numeric_limits<int16_t>::max();
  if (type == types::oid::kInt4) return std::numeric_limits<int32_t>::max();
  return std::numeric_limits<int64_t>::max();
}

int64_t GetTypeMinimum(types::Oid type) { return -GetTypeMaximum(type) - 1; }

Result<Options> CollectOptions(const NodeList& nodes) {
  Options options;
  for (const pg_query::Node& node : nodes) {
    if (!options.emplace(node.def_elem().defname(), &node.def_elem()).second) {
      return MakeError(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
  }
  return options;
}

// Returns `absent_value` without the option, and `default_value` if the option has no argument.
Result<int64_t> GetIntegerOption(const Options& options, const std::string& name,
                                 int64_t absent_value, int64_t default_value = 0) {
  const auto match = options.find(name);
  if (match == options.end()) return absent_value;
  if (!match->second->has_arg()) return default_value;
  const pg_query::Node& argument = match->second->arg();
  if (argument.has_integer()) return argument.integer().ival();
  const std::string& text = argument.float_().fval();
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc::result_out_of_range) {
    return MakeError(sqlstate::kNumericValueOutOfRange,
                     "value \"{}\" is out of range for type bigint", text);
  }
  if (error != std::errc() || end != text.data() + text.size()) {
    return MakeError(sqlstate::kInvalidTextRepresentation,
                     "invalid input syntax for type bigint: \"{}\"", text);
  }
  return value;
}

Status ApplyBounds(Editor& editor, const Options& options, bool is_new,
                   catalog::Sequence* sequence) {
  bool resets_minimum = false;
  bool resets_maximum = false;
  if (const auto as = options.find("as"); as != options.end()) {
    ASSIGN_OR_RETURN(const types::Type type, editor.ResolveType(as->second->arg().type_name()));
    if (!IsIntegerType(type.oid) || type.domain != types::oid::kInvalid) {
      return MakeError(sqlstate::kInvalidParameterValue,
                       "sequence type must be smallint, integer, or bigint");
    }
    resets_minimum = sequence->minimum() == GetTypeMinimum(sequence->type_oid());
    resets_maximum = sequence->maximum() == GetTypeMaximum(sequence->type_oid());
    sequence->set_type_oid(type.oid);
  }
  const int64_t type_minimum = GetTypeMinimum(sequence->type_oid());
  const int64_t type_maximum = GetTypeMaximum(sequence->type_oid());
  if (resets_minimum) sequence->set_minimum(type_minimum);
  if (resets_maximum) sequence->set_maximum(type_maximum);
  const int64_t default_minimum = sequence->increment() > 0 ? 1 : type_minimum;
  const int64_t default_maximum = sequence->increment() > 0 ? type_maximum : -1;
  ASSIGN_OR_RETURN(
      const int64_t minimum,
      GetIntegerOption(options, "minvalue", is_new ? default_minimum : sequence->minimum(),
                       default_minimum));
  ASSIGN_OR_RETURN(
      const int64_t maximum,
      GetIntegerOption(options, "maxvalue", is_new ? default_maximum : sequence->maximum(),
                       default_maximum));
  if (minimum < type_minimum || maximum > type_maximum) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "MINVALUE ({}) or MAXVALUE ({}) is out of range for sequence data type {}",
                     minimum, maximum, types::FormatType(sequence->type_oid()));
  }
  if (minimum >= maximum) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "MINVALUE ({}) must be less than MAXVALUE ({})", minimum, maximum);
  }
  sequence->set_minimum(minimum);
  sequence->set_maximum(maximum);
  return {};
}

Status ApplyOwnedBy(Editor& editor, std::vector<std::string> parts, catalog::Sequence* sequence) {
  if (FindIdentityColumn(editor, *sequence) != nullptr) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cannot change ownership of identity sequence");
  }
  sequence->clear_owner_table_id();
  sequence->clear_owner_column_id();
  if (parts.size() == 1) {
    return parts[0] == "none" ? Status()
                              : MakeError(sqlstate::kSyntaxError, "invalid OWNED BY option");
  }
  const std::string column_name = parts.back();
  parts.pop_back();
  ASSIGN_OR_RETURN(const QualifiedName table_name, GetQualifiedName(parts));
  ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveTable(table_name));
  if (table->access().owner_role_id() != sequence->access().owner_role_id()) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "sequence must have same owner as table it is linked to");
  }
  if (table->schema_id() != sequence->schema_id()) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "sequence must be in same schema as table it is linked to");
  }
  ASSIGN_OR_RETURN(const catalog::Column* column, ResolveColumn(table, column_name));
  sequence->set_owner_table_id(table->id());
  sequence->set_owner_column_id(column->id());
  return {};
}

Status ApplyOptions(Editor& editor, const Options& options, bool is_new,
                    catalog::Sequence* sequence) {
  ASSIGN_OR_RETURN(const int64_t increment,
                   GetIntegerOption(options, "increment", is_new ? 1 : sequence->increment()));
  if (increment == 0)
    return MakeError(sqlstate::kInvalidParameterValue, "INCREMENT must not be zero");
  if (!is_new) {
    const bool has_value_option = options.size() > options.count("owned_by");
    editor.draft().configured_sequences[sequence->id()] |= has_value_option;
    if (has_value_option) sequence->set_options_version(sequence->options_version() + 1);
  }
  sequence->set_increment(increment);
  RETURN_IF_ERROR(ApplyBounds(editor, options, is_new, sequence));

  const int64_t default_start = increment > 0 ? sequence->minimum() : sequence->maximum();
  ASSIGN_OR_RETURN(const int64_t start,
                   GetIntegerOption(options, "start", is_new ? default_start : sequence->start()));
  RETURN_IF_ERROR(catalog::CheckWithinBounds(*sequence, "START", start));
  sequence->set_start(start);
  if (is_new || options.contains("restart")) {
    ASSIGN_OR_RETURN(const int64_t next_value, GetIntegerOption(options, "restart", start, start));
    RETURN_IF_ERROR(catalog::CheckWithinBounds(*sequence, "RESTART", next_value));
    editor.draft().sequence_restarts[sequence->id()] = next_value;
  }

  ASSIGN_OR_RETURN(const int64_t cache_size,
                   GetIntegerOption(options, "cache", is_new ? 1 : sequence->cache_size()));
  if (cache_size <= 0) {
    return MakeError(sqlstate::kInvalidParameterValue, "CACHE ({}) must be greater than zero",
                     cache_size);
  }
  sequence->set_cache_size(cache_size);
  if (const auto cycle = options.find("cycle"); cycle != options.end()) {
    sequence->set_is_cyclic(cycle->second->arg().boolean().boolval());
  }
  if (const auto owner = options.find("owned_by"); owner != options.end()) {
    return ApplyOwnedBy(editor, GetNames(owner->second->arg().list().items()), sequence);
  }
  return {};
}

Status ApplyStatementOptions(Editor& editor, const NodeList& nodes, bool is_new,
                             catalog::Sequence* sequence) {
  ASSIGN_OR_RETURN(const Options options, CollectOptions(nodes));
  if (options.contains("sequence_name")) {
    return MakeError(sqlstate::kSyntaxError, "invalid sequence option SEQUENCE NAME");
  }
  return ApplyOptions(editor, options, is_new, sequence);
}

catalog::Sequence* AddSequence(Editor& editor, const std::string& name, types::Oid type,
                               catalog::RoleId owner_role_id) {
  catalog::Sequence* sequence = editor.data().sequences.Add();
  sequence->set_id(editor.AllocateId());
  sequence->set_name(name);
  sequence->set_type_oid(type);
  sequence->mutable_access()->set_owner_role_id(owner_role_id);
  return sequence;
}

}  // namespace

const catalog::Column* FindIdentityColumn(Editor& editor, const catalog::Sequence& sequence) {
  const catalog::Table* table = editor.FindTable(sequence.owner_table_id());
  if (table == nullptr) return nullptr;
  const catalog::Column* column = catalog::FindColumn(*table, sequence.owner_column_id());
  const bool is_identity = column != nullptr && column->identity() != catalog::IDENTITY_NONE &&
                           column->sequence_id() == sequence.id();
  return is_identity ? column : nullptr;
}

Status CreateSequence(Editor& editor, const pg_query::CreateSeqStmt& statement) {
  ASSIGN_OR_RETURN(const std::optional<catalog::SchemaId> schema_id,
                   editor.CheckCreation(statement.sequence(), statement.if_not_exists()));
  if (!schema_id.has_value()) return {};
  catalog::Sequence* sequence = AddSequence(editor, statement.sequence().relname(),
                                            types::oid::kInt8, editor.context().role_id);
  sequence->set_schema_id(*schema_id);
  sequence->set_is_unlogged(statement.sequence().relpersistence() == "u");
  return ApplyStatementOptions(editor, statement.options(), true, sequence);
}

Status AlterSequence(Editor& editor, const pg_query::AlterSeqStmt& statement) {
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(statement.sequence()));
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.ResolveAlteredRelation(name, statement.missing_ok()));
  if (!relation.exists()) return {};
  RETURN_IF_ERROR(CheckRelationKind(relation, name.name, pg_query::OBJECT_SEQUENCE));
  return ApplyStatementOptions(editor, statement.options(), false, relation.sequence);
}

Result<catalog::Sequence*> CreateOwnedSequence(Editor& editor, const catalog::Table& table,
                                               const catalog::Column& column,
                                               const NodeList& option_nodes) {
  ASSIGN_OR_RETURN(const Options options, CollectOptions(option_nodes));
  if (options.contains("as") || options.contains("owned_by")) {
    return MakeError(sqlstate::kSyntaxError, "conflicting or redundant options");
  }
  std::string name;
  if (const auto option = options.find("sequence_name"); option != options.end()) {
    name = GetNames(option->second->arg().list().items()).back();
    RETURN_IF_ERROR(editor.CheckRelationNameIsFree(table.schema_id(), name));
  } else {
    name = editor.ChooseName(table, {column.name()}, "seq", Editor::NameUse::kRelation);
  }
  catalog::Sequence* sequence =
      AddSequence(editor, name, column.type_oid(), table.access().owner_role_id());
  RETURN_IF_ERROR(ApplyOptions(editor, options, true, sequence));
  sequence->set_owner_table_id(table.id());
  sequence->set_schema_id(table.schema_id());
  sequence->set_is_unlogged(table.is_unlogged());
  sequence->set_owner_column_id(column.id());
  return sequence;
}

}  // namespace kintsugi::sql::ddl
