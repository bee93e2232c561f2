# Geospatial indexes on one grid

## Problem

Object mappers create the `2dsphere` and `2d` indexes that a model declares, and fail at startup if the server refuses them. The queries need
edges along great circles, and an index that survives upgrades of any library.

## Options

| Option | Why not, or why |
| --- | --- |
| The `geo` crate | Its predicates are planar. An edge from 170° to -170° would cross the prime meridian |
| S2 cells as keys | The stored keys would depend on a library's covering algorithm, and `2d` would still need a grid of its own |
| One quadtree over the coordinates, with `s2` for edges | Chosen. A point's key needs no trigonometry, and both kinds of index share the code. Cells near a pole are narrow, so a search there reads more |

The `s2` crate has no polygons. A polygon counts crossings toward a point 90° from its center, so larger ones are refused.

## What failed

`Cap::rect_bound` of `s2` 0.2.0 takes the sine of the squared chord instead of the angle, and turns a cap over the south pole into one at the
north pole. With it, indexed `$centerSphere` and `$nearSphere` queries lost results, which the first run of the differential test showed. The bound
of a cap is now computed here. The crate's crossing tests, distances and bounds of edges then matched MongoDB 7.0.34 in 17,100 generated commands.

Planning all matches of a `$near` without a limit took 701 ms for the first batch on 100,000 points, where MongoDB takes 5 ms. Outside a
transaction, the search now plans 128 matches, and eight times as many whenever the cursor has used them.

## Not done

The other fields of a compound index are not stored. Leading fields would narrow a search, but make the index useless without them.
