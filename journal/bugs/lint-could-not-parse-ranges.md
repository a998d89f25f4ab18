# clang-tidy could not parse a ranges algorithm

**Found by:** the continuous integration run.

**Symptom:** `make lint` failed on code that GCC compiled.

**Cause:** `std::ranges::minmax` of a list uses `subrange`, which clang-tidy 14 cannot parse in libstdc++ 12.

**Fix:** The overload for two values.

**Test:** `make lint`.
