#include "planning/grid/ct_class.hpp"

#include "planning/grid/grid_fixtures.hpp"

namespace wabp {
namespace {

void expect_purpose(CtPurpose purpose, const std::vector<std::string>& designations) {
  for (const std::string& designation : designations) {
    EXPECT_EQ(classify_ct_class(designation), purpose) << designation;
  }
}

TEST(CtClass, RecognizesProtectionClasses) {
  expect_purpose(CtPurpose::protection, {"5P20", "10p10", "5 P 30", "5P-20", "5P", "5PR10", "P", "PX", "pxr", "TPX",
                                         "TPY", "TPZ", "Class X", "PS", "cl.5P20", "Kl. 5P20", "Protection"});
  expect_purpose(CtPurpose::protection, {"30VA 5P20", "5P20, 7,5 VA", "5P 30 VA", "2000/1 A 15 VA 5P20", "5P20/5P20",
                                         "5P20,5P20", "2x5P20", "2 \u00D7 TPY", "5P20 + PX",
                                         "PX (Vk \u2265 400 V, Rct=5 \u03A9)", "TPY Kssc 20", "IEC 61869-2 5P20"});
  expect_purpose(CtPurpose::protection, {"C800", "c-400", "C 200", "T100", "K800", "10L800", "2.5L400", "10C400",
                                         "ANSI C800", "1200:5 C800", "0.3B1.8 C800", "C400 / 0.3 B-0.5, RF 2.0"});
}

TEST(CtClass, RecognizesMeasuringClasses) {
  expect_purpose(CtPurpose::measuring, {"0.1",
                                        "0.2",
                                        "0,2S",
                                        "0.2 s",
                                        ".5",
                                        "0.5S",
                                        "1",
                                        "1.0",
                                        "3",
                                        "5",
                                        "0.5FS5",
                                        "0.2SFS10",
                                        "1M5",
                                        "Cl. 0,5 FS 10",
                                        "15 VA 0.2 ext. 120%",
                                        "2000/1 0.5",
                                        "0.3B1.8",
                                        "0.3 B-0.1 to B-1.8",
                                        "0.15S",
                                        "0.6",
                                        "1.2B0.5",
                                        "0.2S/0.5",
                                        "Metering"});
}

TEST(CtClass, DoesNotGuess) {
  expect_purpose(CtPurpose::unknown, {"", "?", "Unknown", "TBC"});
  expect_purpose(CtPurpose::ambiguous,
                 {"0.5/5P20", "5P20 0.2S", "5P20/1", "5P 0.5", "5P20,0,5", "0.2S+TPY", "C800/0.2S"});
  expect_purpose(CtPurpose::invalid, {"5Q20", "7P20", "C", "C8", "30 VA", "2000/1", "20", "yes", "not 5P20",
                                      "non-protection", "PXQ", "/", std::string(100'000, '5')});
}

GridModel import_line_classes(const std::string& cells, const std::string& feeder_class = "") {
  return import_files({{"substations.csv", "name,kv,load_mw,Feeder CT class\nA,220,10," + feeder_class + "\nB,220\n"},
                       {"lines.csv", "name,from,to,CT Class,from_ct_class,CT class (to)\nL1,A,B," + cells}})
      .grid;
}

TEST(CtClass, AnEndsColumnTakesPrecedence) {
  const Branch line = import_line_classes("5P20,,C800").branches.at(0);
  EXPECT_EQ(line.ends.at(0).ct.accuracy_class, "5P20");
  EXPECT_EQ(line.ends.at(1).ct.accuracy_class, "C800");
  EXPECT_EQ(import_line_classes("5P20,unknown").branches.at(0).ends.at(0).ct.accuracy_class, std::nullopt);
  EXPECT_EQ(import_line_classes("0.5,PX,PX", "TPY").buses.at(0).feeder_ct.accuracy_class, "TPY");
}

TEST(CtClass, AnErrorNamesTheCellAndTheZones) {
  EXPECT_THAT([] { import_line_classes("5P20,,0.2S"); },
              testing::AllOf(throws_input_error(R"x(lines.csv:2: CT class (to) "0.2S" is a measuring class)x"),
                             throws_input_error(R"(does not arm the zones "L1" and "B 220kV")")));
  EXPECT_THAT([] { import_line_classes("5P20", "0.5"); }, throws_input_error(R"(does not arm the zone "A 220kV")"));
  EXPECT_THAT([] { import_line_classes("0.5/5P20"); }, throws_input_error("the cores that wabp reads"));
  EXPECT_THAT([] { import_line_classes("5Q20"); }, throws_input_error(R"("5Q20" is not an accuracy class)"));
}

}  // namespace
}  // namespace wabp
