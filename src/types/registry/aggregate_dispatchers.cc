#include <algorithm>
#include <deque>

#include "types/registry/descriptor.h"
#include "types/registry/dispatchers.h"
#include "types/registry/registry.h"
#include "types/registry/row_sorter.h"
#include "types/sqlite_functions.h"

namespace kintsugi::types {
namespace {

// Rises with CompareValues() among non-NULL values of one type. NaN is text, and so the largest.
uint64_t MapToOrderedInteger(ValueView value) {
  constexpr uint64_t kSignBit = uint64_t{1} << 63;
  if (value.storage_class() == StorageClass::kInteger) return value.integer() ^ kSignBit;
  if (value.storage_class() != StorageClass::kReal) return UINT64_MAX;
  const auto bits = std::bit_cast<uint64_t>(value.real());
  return value.real() < 0 ? ~bits : bits | kSignBit;
}

// One group or window frame. Rows go straight to the accumulator, except that DISTINCT and ORDER BY
// need them all first, and a window needs them again if the accumulator cannot remove a row.
class Aggregation {
 public:
  Aggregation(sqlite3* connection, Descriptor descriptor, size_t argument_count, bool is_window)
      : descriptor_(std::move(descriptor)),
        argument_count_(argument_count),
        keeps_rows_(is_window && !descriptor_.function->implementation->removes_by_position) {
    if (!descriptor_.is_distinct && descriptor_.keys.empty()) return;
    if (is_window) FailUnsupported("DISTINCT or ORDER BY in a window aggregate");
    sorter_ = std::make_unique<RowSorter>(
        connection, argument_count + descriptor_.keys.size(),
        [this](RowSorter::Row left, RowSorter::Row right) { return CompareRows(left, right); },
        [this](RowSorter::Row row) { return GetSortPrefix(row); }, descriptor_.is_distinct);
  }

  // `values` are the arguments and then the sort keys.
  void AddRow(std::span<const ValueView> values, EvaluationContext* context) {
    if (sorter_ != nullptr) {
      if (IsIgnored(values.first(argument_count_))) return;
      ++sorted_row_count_;
      return sorter_->AddRow(values);
    }
    if (keeps_rows_) {
      CheckValueSize(buffered_bytes_ +=
                     GetSizeBytes(rows_.emplace_back(values.begin(), values.end())));
    }
    if (!needs_replay_) Accumulate(values.first(argument_count_), context);
  }

  void RemoveFirstRow(ValueView first_argument) {
    if (!keeps_rows_ && accumulator_ && !first_argument.is_null()) {
      KINTSUGI_CHECK(accumulator_->Remove(first_argument));
    }
    if (rows_.empty()) return;
    buffered_bytes_ -= GetSizeBytes(rows_.front());
    needs_replay_ = needs_replay_ || !Deaccumulate(rows_.front());
    rows_.pop_front();
  }

  Value GetResult(EvaluationContext* context) {
    if (const std::unique_ptr<RowSorter> sorter = std::exchange(sorter_, nullptr)) {
      sorter->VisitSortedRows(
          [&](RowSorter::Row row) { Accumulate(row.first(argument_count_), context); });
    }
    if (std::exchange(needs_replay_, false)) {
      accumulator_.reset();
      accumulated_count_ = 0;
      for (const Row& row : rows_) {
        const ArgumentList arguments(row.begin(), row.begin() + argument_count_);
        Accumulate({arguments.data(), arguments.size()}, context);
      }
    }
    return accumulator_ ? accumulator_->Finish() : Value();
  }

 private:
  using Row = std::vector<Value>;

  static size_t GetSizeBytes(const Row& row) {
    size_t size_bytes = 0;
    for (const Value& value : row) size_bytes += sizeof(value) + value.bytes().size();
    return size_bytes;
  }

  static int CompareKeys(const Descriptor::Key& key, ValueView left, ValueView right) {
    if (left.is_null() || right.is_null()) {
      return (int{left.is_null()} - int{right.is_null()}) * (key.are_nulls_first ? -1 : 1);
    }
    CheckWork(1 + EstimateWorkForBytes(left.bytes().size()));
    return key.is_descending ? CompareValues(key.type, right, left)
                             : CompareValues(key.type, left, right);
  }

  int CompareRows(RowSorter::Row left, RowSorter::Row right) const {
    int order = 0;
    for (size_t i = 0; order == 0 && i < descriptor_.keys.size(); ++i) {
      order =
          CompareKeys(descriptor_.keys[i], left[argument_count_ + i], right[argument_count_ + i]);
    }
    for (size_t i = 0; order == 0 && descriptor_.is_distinct && i < argument_count_; ++i) {
      order = CompareKeys({descriptor_.types[i], false, false}, left[i], right[i]);
    }
    return order;
  }

  uint64_t GetSortPrefix(RowSorter::Row row) const {
    constexpr uint64_t kWorkPerSortedRow = 16;
    CheckWork(kWorkPerSortedRow);
    const bool has_key = !descriptor_.keys.empty();
    const Descriptor::Key key = has_key ? descriptor_.keys[0] : Descriptor::Key{};
    const ValueView value = row[has_key ? argument_count_ : 0];
    if (value.is_null()) return key.are_nulls_first ? 0 : UINT64_MAX;
    return key.is_descending ? ~MapToOrderedInteger(value) : MapToOrderedInteger(value);
  }

  bool IsIgnored(std::span<const ValueView> arguments) const {
    return descriptor_.function->is_strict && std::ranges::any_of(arguments, &ValueView::is_null);
  }

  void Accumulate(std::span<const ValueView> arguments, EvaluationContext* context) {
    const Call call{arguments, {descriptor_.types.data(), descriptor_.types.size()}, context};
    if (IsIgnored(arguments)) return;
    CheckArgumentWork(arguments);
    if (!accumulator_) {
      accumulator_ = descriptor_.function->implementation->create_accumulator();
      accumulator_->SetSortedRowCount(sorted_row_count_);
    }
    accumulator_->Add(call);
    ++accumulated_count_;
  }

  // Returns whether accumulator_ is still valid.
  bool Deaccumulate(const Row& row) {
    if (argument_count_ != 1) return false;
    if (descriptor_.function->is_strict && row[0].is_null()) return true;
    return --accumulated_count_ != 0 && accumulator_->Remove(row[0]);
  }

  const Descriptor descriptor_;
  const size_t argument_count_;
  const bool keeps_rows_;
  std::unique_ptr<RowSorter> sorter_;
  uint64_t sorted_row_count_ = 0;
  bool needs_replay_ = false;  // Whether accumulator_ is out of date with respect to rows_.
  std::unique_ptr<Accumulator> accumulator_;
  size_t accumulated_count_ = 0;
  std::deque<Row> rows_;
  size_t buffered_bytes_ = 0;
};

// Null before the first row.
Aggregation* FindAggregation(sqlite3_context* call) {
  auto** slot = static_cast<Aggregation**>(sqlite3_aggregate_context(call, 0));
  return slot == nullptr ? nullptr : *slot;
}

template <bool kIsWindow>
void AddRow(sqlite3_context* call, int count, sqlite3_value** values) {
  auto** slot = static_cast<Aggregation**>(sqlite3_aggregate_context(call, sizeof(void*)));
  if (slot == nullptr) return sqlite3_result_error_nomem(call);
  RunCallback(call, [&](EvaluationContext* context) {
    if (*slot == nullptr) {
      Descriptor descriptor = Descriptor::Parse(
          count > 0 ? GetValue(values[count - 1]) : ValueView(), FunctionKind::kAggregate);
      const size_t argument_count = count - 1 - descriptor.keys.size();
      descriptor.CheckArgumentCount(argument_count);
      *slot = new Aggregation(sqlite3_context_db_handle(call), std::move(descriptor),
                              argument_count, kIsWindow);
    }
    const ArgumentList row = GetValues(count - 1, values);
    (*slot)->AddRow({row.data(), row.size()}, context);
  });
}

void RemoveRow(sqlite3_context* call, int /*count*/, sqlite3_value** values) {
  Aggregation* aggregation = FindAggregation(call);
  if (aggregation == nullptr) return;
  RunCallback(call, [&](EvaluationContext* /*context*/) {
    aggregation->RemoveFirstRow(GetValue(values[0]));
  });
}

void ReturnResult(sqlite3_context* call) {
  Aggregation* aggregation = FindAggregation(call);
  if (aggregation == nullptr) return;
  RunCallback(
      call, [&](EvaluationContext* context) { SetResult(call, aggregation->GetResult(context)); });
}

// SQLite also calls this to discard the state of a failed statement, whose error must survive.
void FinishAggregation(sqlite3_context* call) {
  const std::unique_ptr<Aggregation> aggregation(FindAggregation(call));
  auto* context = static_cast<EvaluationContext*>(sqlite3_user_data(call));
  if (context->error.ok()) return ReturnResult(call);
  sqlite3_result_error(call, "the statement has failed", -1);
}

}  // namespace

int InstallAggregateDispatchers(sqlite3* connection, EvaluationContext* context) {
  constexpr int kFlags = SQLITE_UTF8 | SQLITE_INNOCUOUS;
  const int code =
      sqlite3_create_window_function(connection, kAggregateDispatcher, -1, kFlags, context,
                                     AddRow<false>, FinishAggregation, nullptr, nullptr, nullptr);
  if (code != SQLITE_OK) return code;
  return sqlite3_create_window_function(connection, kWindowDispatcher, -1, kFlags, context,
                                        AddRow<true>, FinishAggregation, ReturnResult, RemoveRow,
                                        nullptr);
}

}  // namespace kintsugi::types
