#include "coordinator/schema/catalog_diff.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>

#include <algorithm>

namespace kintsugi::coordinator {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::string FormatField(const Message& message, const FieldDescriptor* field) {
  std::string text;
  if (!field->is_repeated()) {
    google::protobuf::TextFormat::PrintFieldValueToString(message, field, -1, &text);
    return text;
  }
  for (int i = 0; i < message.GetReflection()->FieldSize(message, field); ++i) {
    std::string element;
    google::protobuf::TextFormat::PrintFieldValueToString(message, field, i, &element);
    text += element + ",";
  }
  return text;
}

// Returns the fields that identify an element of a list, or none if only its index does.
std::vector<const FieldDescriptor*> GetKeyFields(const Descriptor* type) {
  if (type == catalog::Grant::descriptor()) return {type->FindFieldByName("role_id")};
  if (type == catalog::SettingDefault::descriptor()) {
    return {type->FindFieldByName("role_id"), type->FindFieldByName("names_database"),
            type->FindFieldByName("database_id"), type->FindFieldByName("name")};
  }
  const FieldDescriptor* id = type != nullptr ? type->FindFieldByName("id") : nullptr;
  return id != nullptr ? std::vector{id} : std::vector<const FieldDescriptor*>();
}

std::map<std::string, const Message*> IndexElements(const Message& message,
                                                    const FieldDescriptor* field) {
  const std::vector<const FieldDescriptor*> key_fields = GetKeyFields(field->message_type());
  std::map<std::string, const Message*> elements;
  for (int i = 0; i < message.GetReflection()->FieldSize(message, field); ++i) {
    const Message& element = message.GetReflection()->GetRepeatedMessage(message, field, i);
    std::string key;
    for (const FieldDescriptor* key_field : key_fields)
      key += FormatField(element, key_field) + "/";
    elements[key] = &element;
  }
  return elements;
}

void DiffMessages(const Message& old_message, const Message& new_message, const std::string& path,
                  CatalogDiff* diff) {
  if (old_message.SerializeAsString() == new_message.SerializeAsString()) return;
  const Descriptor* type = old_message.GetDescriptor();
  for (int i = 0; i < type->field_count(); ++i) {
    const FieldDescriptor* field = type->field(i);
    const std::string field_path = fmt::format("{}{}/", path, field->number());
    if (field->message_type() == catalog::AccessControl::descriptor()) {
      DiffMessages(old_message.GetReflection()->GetMessage(old_message, field),
                   new_message.GetReflection()->GetMessage(new_message, field), field_path, diff);
    } else if (field->is_repeated() && !GetKeyFields(field->message_type()).empty()) {
      auto old_elements = IndexElements(old_message, field);
      for (const auto& [key, element] : IndexElements(new_message, field)) {
        if (const auto old_entry = old_elements.extract(key)) {
          DiffMessages(*old_entry.mapped(), *element, field_path + key, diff);
        } else {
          (*diff)[field_path + key] = element->SerializeAsString();
        }
      }
      for (const auto& entry : old_elements) (*diff)[field_path + entry.first] = std::nullopt;
    } else if (std::string value = FormatField(new_message, field);
               value != FormatField(old_message, field)) {
      (*diff)[field_path] = std::move(value);
    }
  }
}

bool HasPathWithin(const CatalogDiff& diff, const CatalogDiff& prefixes) {
  return std::ranges::any_of(prefixes, [&](const auto& prefix) {
    const auto entry = diff.lower_bound(prefix.first);
    return entry != diff.end() && entry->first.starts_with(prefix.first);
  });
}

}  // namespace

CatalogDiff DiffCatalogs(const catalog::CatalogData& old_data,
                         const catalog::CatalogData& new_data) {
  CatalogDiff diff;
  DiffMessages(old_data, new_data, "", &diff);
  return diff;
}

bool HaveOverlappingPaths(const CatalogDiff& left, const CatalogDiff& right) {
  return HasPathWithin(left, right) || HasPathWithin(right, left);
}

}  // namespace kintsugi::coordinator
