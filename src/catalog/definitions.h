#pragma once

#include "catalog/catalog.pb.h"
#include "catalog/shared_list.h"

namespace kintsugi::catalog {

// The memory of Definitions::header.
size_t EstimateHeaderBytes(const CatalogData& header);

// A CatalogData whose copies share the tables, views and sequences that they have not edited.
struct Definitions {
  static Definitions FromData(CatalogData data);
  // Copies every definition.
  CatalogData ToData() const;

  // See SharedList::Measure.
  DefinitionSize Measure() const;

  // Returns what differs from `base`. `*data` gets the header and the new or changed definitions.
  CatalogDelta MakeDelta(const Definitions& base, CatalogData* data) const;
  void ApplyDelta(const CatalogDelta& delta, CatalogData data);

  CatalogData header;  // All fields but the following.
  SharedList<Table> tables;
  SharedList<Table> views;
  SharedList<Sequence> sequences;
  SharedList<UserType> types;
};

}  // namespace kintsugi::catalog
