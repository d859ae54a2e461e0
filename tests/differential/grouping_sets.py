"""Generates queries in which most GROUP BY clauses have grouping sets."""

from queries import QueryGenerator


class GroupingSetGenerator(QueryGenerator):
    def _generate_element(self, keys):
        return f"({', '.join(self._random.sample(keys, self._random.randint(1, len(keys))))})"

    def _generate_sets(self, keys):
        form = self._random.choice(["ROLLUP", "CUBE", "GROUPING SETS"])
        elements = [*keys, *(self._generate_element(keys) for _ in range(self._chance(0.3)))]
        if form == "GROUPING SETS":
            elements += ["()"] * self._random.choice([0, 1, 1, 2])
        self._random.shuffle(elements)
        return f"{form} ({', '.join(elements)})"

    def _generate_group_by(self, keys):
        if not keys:
            return self._random.choice(["", " GROUP BY ()", " GROUP BY GROUPING SETS ((), ())"])
        items = [self._generate_sets(keys)]
        if self._chance(0.3):
            items.append(self._random.choice([keys[0], self._generate_sets(keys)]))
        return f" GROUP BY {'DISTINCT ' if self._chance(0.2) else ''}{', '.join(items)}"

    def _list_group_values(self, keys):
        arguments = ", ".join(sql for sql, _ in reversed(keys))
        return keys + [(f"GROUPING({arguments})", "int")] if keys else []
