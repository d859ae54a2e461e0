// Variables and their assignment. frame_queries.cc has the evaluation of SQL.

#include "coordinator/session/routines/frame.h"

#include <algorithm>

#include "types/array.h"

namespace kintsugi::coordinator {

using sql::plpgsql::Slot;
using types::Value;

Datum Datum::MakeScalar(types::Type type, Value value) {
  Datum datum{.fields = std::make_shared<std::vector<sql::ResultColumn>>(
                  1, sql::ResultColumn{.type = type})};
  datum.values.push_back(std::move(value));
  return datum;
}

Datum Datum::MakeNullRecord(sql::FieldList fields) {
  std::vector<Value> values(fields == nullptr ? 0 : fields->size());
  return {std::move(fields), std::move(values), /*is_record=*/true, /*is_null_record=*/true};
}

Frame::Frame(SessionContext& session, const sql::plpgsql::Program& program, bool is_read_only)
    : session_(session),
      program_(program),
      is_read_only_(is_read_only),
      variables_(program.variable_names.size()) {}

Status Frame::Define(Slot slot, Datum datum) {
  Variable& variable = variables_[slot];
  variable.has_fixed_type = datum.fields != nullptr;
  variable.is_not_null = false;
  variable.datum = std::move(datum);
  return CheckVariable(slot);
}

Status Frame::CheckVariable(Slot slot) {
  Variable& variable = variables_[slot];
  const Datum& datum = variable.datum;
  if (variable.is_not_null &&
      (datum.is_record ? datum.is_null_record : datum.values[0].is_null())) {
    return MakeError(sqlstate::kNullValueNotAllowed,
                     "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                     program_.variable_names[slot]);
  }
  size_bytes_ -= std::exchange(variable.size_bytes, 0);
  for (const Value& value : datum.values) variable.size_bytes += std::ssize(value.bytes());
  size_bytes_ += variable.size_bytes;
  return memory_.SetUsage(size_bytes_) ? Status() : memory_.failure();
}

Task<Status> Frame::Declare(const sql::plpgsql::Declaration& declaration) {
  Datum datum = Datum::MakeNullRecord(nullptr);
  Status status;
  if (declaration.type_query) {
    const Result<sql::FieldList> fields = co_await DescribeQuery(*declaration.type_query);
    if (fields.ok()) datum = {*fields, std::vector<Value>(1)};
    status = fields.status();
  }
  if (declaration.fields_query && datum.is_record) {
    const Result<sql::FieldList> fields = co_await DescribeQuery(*declaration.fields_query);
    if (fields.ok()) datum = Datum::MakeNullRecord(*fields);
    if (fields.ok() || status.ok()) status = fields.status();
  }
  CO_RETURN_IF_ERROR(status);
  for (size_t i = 0; i < datum.values.size(); ++i) {
    if (datum.GetType(i).domain != types::oid::kInvalid)
      co_return sql::MakeUnsupportedError(
          "a variable or a field of a variable whose type is a domain");
  }
  CO_RETURN_IF_ERROR(Define(declaration.slot, std::move(datum)));
  variables_[declaration.slot].is_not_null = declaration.is_not_null;
  if (!declaration.initial_value) co_return Status();
  const Target target{declaration.slot};
  co_return co_await Assign(target, *declaration.initial_value);
}

Result<size_t> Frame::FindField(const Target& target) const {
  const Datum& datum = Get(target.slot);
  const std::string& name = program_.variable_names[target.slot];
  if (target.field_name.empty()) {
    if (!datum.is_record) return size_t{0};
    return MakeError(sqlstate::kSyntaxError, "\"{}\" is not a scalar variable", name);
  }
  for (size_t i = 0; datum.is_record && i < datum.values.size(); ++i) {
    if ((*datum.fields)[i].name == target.field_name) return i;
  }
  return MakeError(sqlstate::kUndefinedColumn, "record \"{}\" has no field \"{}\"", name,
                   target.field_name);
}

Task<Status> Frame::Assign(const Target& target, const SqlText& value) {
  Datum row;
  if (Get(target.slot).is_record && target.field_name.empty()) {
    CO_ASSIGN_OR_RETURN(row, co_await Evaluate(value));
    if (!row.is_record) {
      if (!row.values[0].is_null()) {
        co_return sql::MakeUnsupportedError("assigning a scalar to a record");
      }
      row = Datum::MakeNullRecord(Get(target.slot).fields);
    }
  } else {
    CO_ASSIGN_OR_RETURN(const size_t index, FindField(target));
    CO_ASSIGN_OR_RETURN(row, co_await EvaluateScalar(value, Get(target.slot).GetType(index)));
  }
  co_return co_await AssignRow(std::span(&target, 1), std::move(row));
}

Task<Status> Frame::AssignElement(const Target& target, const SqlText& value,
                                  const SqlText& subscript) {
  CO_ASSIGN_OR_RETURN(const size_t field_index, FindField(target));
  const types::Type type = Get(target.slot).GetType(field_index);
  const types::Type element_type(types::GetElementType(type.oid), type.typmod);
  if (element_type.oid == types::oid::kInvalid) {
    co_return sql::MakeUnsupportedError("assignment to a subscript of anything but an array");
  }
  CO_ASSIGN_OR_RETURN(const Datum element, co_await EvaluateScalar(value, element_type));
  CO_ASSIGN_OR_RETURN(const Datum position, co_await EvaluateScalar(subscript, types::oid::kInt4));
  if (position.values[0].is_null()) {
    co_return MakeError(sqlstate::kNullValueNotAllowed,
                        "array subscript in assignment must not be null");
  }
  const int64_t index = position.values[0].integer();
  const Value& old_value = Get(target.slot).values[field_index];
  std::vector<types::ValueView> elements;
  if (!old_value.is_null()) elements = types::DecodeArray(old_value).elements;
  if (index < 1 || (elements.empty() && index > 1) ||
      (!elements.empty() && types::DecodeArray(old_value).lower_bound != 1)) {
    co_return sql::MakeUnsupportedError("assignment to an array whose lower bound is not 1");
  }
  if (!memory_.SetUsage(size_bytes_ + index * static_cast<int64_t>(sizeof(types::ValueView)))) {
    co_return memory_.failure();
  }
  elements.resize(std::max<size_t>(elements.size(), index));
  elements[index - 1] = element.values[0];
  Datum array = Datum::MakeScalar(type, types::MakeArray(element_type.oid, elements));
  co_return co_await AssignRow(std::span(&target, 1), std::move(array));
}

Task<Status> Frame::AssignRow(std::span<const Target> targets, Datum row) {
  Variable& first = variables_[targets[0].slot];
  const bool is_whole_record =
      targets.size() == 1 && first.datum.is_record && targets[0].field_name.empty();
  if (is_whole_record && !first.has_fixed_type) {
    first.datum = std::move(row);
    first.datum.is_record = true;
    co_return CheckVariable(targets[0].slot);
  }
  const size_t count = is_whole_record ? first.datum.values.size() : targets.size();
  for (size_t i = 0; i < count; ++i) {
    const Slot slot = targets[is_whole_record ? 0 : i].slot;
    Datum& datum = variables_[slot].datum;
    CO_ASSIGN_OR_RETURN(const size_t index, is_whole_record ? i : FindField(targets[i]));
    Value value = i < row.values.size() ? std::move(row.values[i]) : Value();
    if (!value.is_null() && row.GetType(i) != datum.GetType(index)) {
      CO_ASSIGN_OR_RETURN(value,
                          co_await Convert(std::move(value), row.GetType(i), datum.GetType(index)));
    }
    std::swap(datum.values[index], value);
    datum.is_null_record = is_whole_record && row.is_null_record;
    if (Status status = CheckVariable(slot); !status.ok()) {
      std::swap(datum.values[index], value);
      co_return status;
    }
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
