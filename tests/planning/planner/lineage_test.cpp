#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

#include "planning/planner/revision_fixture.hpp"
#include "protocol/orders/order_table.hpp"
#include "protocol/orders/target_location.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// Makes blocks under one revision of the breaker-and-a-half example, and lists what they bind under a later one.
class Lineage : public RevisionTest {
 protected:
  Lineage() {
    grid_path = get_path("grid");
    std::filesystem::copy(get_station_example_path("breaker-and-a-half"), grid_path);
    plan_grid();
  }

  void replace_text(const std::string& table, const std::string& text, const std::string& replacement) const {
    const std::string rows = directory.read_file("grid/" + table);
    EXPECT_THAT(rows, testing::HasSubstr(text));
    directory.write_file("grid/" + table, boost::replace_all_copy(rows, text, replacement));
  }

  void append_row(const std::string& table, const std::string& row) const {
    directory.write_file("grid/" + table, directory.read_file("grid/" + table) + row + "\n");
  }

  std::string find_line_row(const std::string& name) const {
    const std::string rows = directory.read_file("grid/lines.csv");
    const std::size_t start = rows.find("\n" + name + ",") + 1;
    return rows.substr(start, rows.find('\n', start) - start);
  }

  /// Appends a line with `name_and_ends`, and the other columns of `row`.
  void append_line(const std::string& name_and_ends, const std::string& row) const {
    append_row("lines.csv", name_and_ends + row.substr(row.find(',', row.find(',', row.find(',') + 1) + 1)));
  }

  OperatorOrder make_block(OrderScope scope, const std::string& name) const {
    const std::vector<ZoneConfig> zones = read_master().master.zones;
    OperatorOrder order{.scope = scope,
                        .target = read_ids().at((scope == OrderScope::zone ? "zone " : "terminal ") + name)};
    order.location = find_target_location(order, zones);
    order.zone_generation = get_target_generation(order, zones);
    return order;
  }

  std::vector<std::string> list_bound_names(const OperatorOrder& order) const {
    const std::vector<ZoneConfig> zones = read_master().master.zones;
    const std::string prefix = order.scope == OrderScope::zone ? "zone " : "terminal ";
    std::vector<std::string> names;
    for (const auto& [name, id] : read_ids()) {
      if (name.starts_with(prefix) && list_bound_targets(order, zones).contains(id) &&
          !targets_other_plant(order, zones)) {
        names.push_back(name.substr(prefix.size()));
      }
    }
    return names;
  }
};

TEST_F(Lineage, BreakerAndItsFailureKeepTheirBlocksThroughSeveralRevisions) {
  const OperatorOrder breaker = make_block(OrderScope::breaker, "CB02");
  const OperatorOrder failure = make_block(OrderScope::zone, "breaker of CB02");
  for (const std::string suffix : {"C", "D"}) {
    append_row("buses.csv", "ASH400" + suffix + ",Ashford,400,10,0");
    append_row("breakers.csv", fmt::format("CB0{0},ASH400{0},ASH_N1,breaker,3000/1,5P20", suffix));
    plan_grid();
    EXPECT_NE(make_block(OrderScope::breaker, "CB02").target, breaker.target);
    EXPECT_THAT(list_bound_names(breaker), UnorderedElementsAre("CB02"));
    EXPECT_THAT(list_bound_names(failure), UnorderedElementsAre("breaker of CB02"));
  }
  EXPECT_THAT(plan_grid(), testing::HasSubstr("No node needs new files."));
}

TEST_F(Lineage, LineWhoseEndIsConvertedKeepsItsBlocks) {
  const OperatorOrder line = make_block(OrderScope::zone, "EAS-FEN");
  const OperatorOrder converted_end = make_block(OrderScope::breaker, "EAS-FEN at FEN230");
  const OperatorOrder far_end = make_block(OrderScope::breaker, "EAS-FEN at EAS230");
  append_row("buses.csv", "FEN_N,Fenwick,230,0,0");
  append_row("breakers.csv", "Q1,FEN230,FEN_N,breaker,2000/1,5P20");
  replace_text("lines.csv", "EAS230,FEN230", "EAS230,FEN_N");
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("EAS-FEN"));
  EXPECT_THAT(list_bound_names(converted_end), UnorderedElementsAre("Q1"));
  EXPECT_THAT(list_bound_names(far_end), UnorderedElementsAre("EAS-FEN at EAS230"));
}

TEST_F(Lineage, EachDirectionOfANewMiddleBreakerContinuesTheFailureZoneOfItsLine) {
  const OperatorOrder failure = make_block(OrderScope::zone, "breaker of EAS-FEN at FEN230");
  append_row("buses.csv", "FEN_N1,Fenwick,230,0,0\nFEN_N2,Fenwick,230,0,0\nFEN230B,Fenwick,230,10,0");
  append_row("breakers.csv", "Q1,FEN230,FEN_N1,breaker,,\nQ2,FEN_N1,FEN_N2,breaker,,\nQ3,FEN_N2,FEN230B,breaker,,");
  replace_text("lines.csv", "EAS230,FEN230", "EAS230,FEN_N1");
  replace_text("lines.csv", "DAL230B,FEN230", "DAL230B,FEN_N2");
  plan_grid();
  EXPECT_THAT(list_bound_names(failure), UnorderedElementsAre("breaker of Q1", testing::StartsWith("breaker of Q2")));
}

TEST_F(Lineage, NewSectionInheritsOnlyTheEarlierBlocksOfItsBus) {
  const OperatorOrder bus = make_block(OrderScope::zone, "ASH400");
  append_row("buses.csv", "ASH400C,Ashford,400,10,0");
  append_row("breakers.csv", "BS,ASH400,ASH400C,breaker,3000/1,5P20");
  replace_text("breakers.csv", "CB21,ASH400,", "CB21,ASH400C,");
  plan_grid();
  EXPECT_THAT(list_bound_names(bus), UnorderedElementsAre("ASH400", "ASH400C"));
  EXPECT_THAT(list_bound_names(make_block(OrderScope::zone, "ASH400")), UnorderedElementsAre("ASH400"));
}

TEST_F(Lineage, NodeThatBecomesABusbarInheritsTheBlockOfItsLine) {
  const OperatorOrder line = make_block(OrderScope::zone, "ASH-BEL-1");
  replace_text("breakers.csv", "DS01,ASH_N0,ASH_L0,disconnector,,", "CB05,ASH_N0,ASH_L0,breaker,3000/1,5P20");
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("ASH-BEL-1", "ASH_N0"));
  EXPECT_THAT(list_bound_names(make_block(OrderScope::zone, "ASH-BEL-1")), UnorderedElementsAre("ASH-BEL-1"));
}

TEST_F(Lineage, UndeclaredRenameKeepsTheBlockOnItsLineAlone) {
  const OperatorOrder renamed = make_block(OrderScope::zone, "BEL-LIN");
  replace_text("lines.csv", "BEL-LIN,", "North,");
  replace_text("lines.csv", "DAL-FEN,DAL230B", "LIN-FEN,LIN230");
  plan_grid();
  EXPECT_THAT(list_bound_names(renamed), UnorderedElementsAre("North"));
}

TEST_F(Lineage, LineThatIsReroutedUnderANewNameKeepsItsBlocks) {
  const OperatorOrder line = make_block(OrderScope::zone, "DAL-FEN");
  const OperatorOrder breaker = make_block(OrderScope::breaker, "DAL-FEN at FEN230");
  const OperatorOrder failure = make_block(OrderScope::zone, "breaker of DAL-FEN at FEN230");
  replace_text("lines.csv", "DAL-FEN,DAL230B", "LIN-FEN,LIN230");
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("LIN-FEN"));
  EXPECT_THAT(list_bound_names(breaker), UnorderedElementsAre("LIN-FEN at FEN230"));
  EXPECT_THAT(list_bound_names(failure), UnorderedElementsAre("breaker of LIN-FEN at FEN230"));
}

TEST_F(Lineage, RemovedLinePassesItsBlocksToThoseThatLaterRevisionsAddAtItsEnds) {
  const OperatorOrder line = make_block(OrderScope::zone, "EAS-FEN");
  const OperatorOrder breaker = make_block(OrderScope::breaker, "EAS-FEN at FEN230");
  const std::string removed_row = find_line_row("EAS-FEN");
  replace_text("lines.csv", removed_row + "\n", "");
  append_line("Unrelated,BEL230,LIN230", removed_row);
  plan_grid();
  EXPECT_THAT(list_bound_names(line), IsEmpty());
  EXPECT_THAT(list_bound_names(breaker), IsEmpty());
  append_line("First,LIN230,FEN230", removed_row);
  plan_grid();
  append_line("Second,BEL230,FEN230", removed_row);
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("First", "Second"));
  EXPECT_THAT(list_bound_names(breaker), UnorderedElementsAre("First at FEN230", "Second at FEN230"));
  EXPECT_THAT(list_bound_names(make_block(OrderScope::zone, "First")), UnorderedElementsAre("First"));
  append_row("lines.csv", removed_row);
  plan_grid();
  EXPECT_THAT(list_bound_names(make_block(OrderScope::zone, "EAS-FEN")), UnorderedElementsAre("EAS-FEN"));
  EXPECT_THAT(list_bound_names(make_block(OrderScope::breaker, "EAS-FEN at FEN230")),
              UnorderedElementsAre("EAS-FEN at FEN230"));
}

TEST_F(Lineage, NextGenerationOfARemovedLineBindsOnlyItsLaterSuccessors) {
  OperatorOrder line = make_block(OrderScope::zone, "EAS-FEN");
  OperatorOrder breaker = make_block(OrderScope::breaker, "EAS-FEN at FEN230");
  line.zone_generation = breaker.zone_generation = 1;
  const std::string removed_row = find_line_row("EAS-FEN");
  replace_text("lines.csv", removed_row + "\n", "");
  append_line("First,LIN230,FEN230", removed_row);
  plan_grid();
  append_line("Second,BEL230,FEN230", removed_row);
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("Second"));
  EXPECT_THAT(list_bound_names(breaker), UnorderedElementsAre("Second at FEN230"));
}

TEST_F(Lineage, EverySectionKeepsTheBlockAfterTwoSubstationsAreCutIn) {
  const OperatorOrder line = make_block(OrderScope::zone, "EAS-FEN");
  const OperatorOrder breaker = make_block(OrderScope::breaker, "EAS-FEN at FEN230");
  const std::string row = find_line_row("EAS-FEN");
  replace_text("lines.csv", row + "\n", "");
  for (const char* section : {"First,EAS230,BEL230", "Middle,BEL230,LIN230", "Last,LIN230,FEN230"}) {
    append_line(section, row);
  }
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("First", "Middle", "Last"));
  EXPECT_THAT(list_bound_names(breaker), UnorderedElementsAre("Last at FEN230"));
}

TEST_F(Lineage, CouplerThatMovesFromTheLinesToTheBreakersKeepsItsBlock) {
  append_row("buses.csv", "FEN230B,Fenwick,230,10,0");
  append_line("BC,FEN230,FEN230B", find_line_row("EAS-FEN"));
  plan_grid();
  const OperatorOrder coupler = make_block(OrderScope::breaker, "BC at FEN230");
  replace_text("lines.csv", find_line_row("BC") + "\n", "");
  append_row("buses.csv", "FEN_N1,Fenwick,230,0,0\nFEN_N2,Fenwick,230,0,0");
  append_row("breakers.csv", "BC,FEN230,FEN230B,breaker,,\nQ1,FEN230,FEN_N1,breaker,,\nQ2,FEN230B,FEN_N2,breaker,,");
  replace_text("lines.csv", "EAS230,FEN230", "EAS230,FEN_N1");
  replace_text("lines.csv", "DAL230B,FEN230", "DAL230B,FEN_N2");
  plan_grid();
  EXPECT_THAT(list_bound_names(coupler), testing::Contains("BC"));
}

TEST_F(Lineage, UndeclaredRenameOfASubstationKeepsItsBlocks) {
  const OperatorOrder bus = make_block(OrderScope::zone, "FEN230");
  const OperatorOrder breaker = make_block(OrderScope::breaker, "EAS-FEN at FEN230");
  for (const auto& table : std::filesystem::directory_iterator(grid_path)) {
    const std::string rows = boost::replace_all_copy(directory.read_file(table.path()), "Fenwick", "Garth");
    directory.write_file(table.path(), boost::replace_all_copy(rows, "FEN", "GAR"));
  }
  plan_grid();
  EXPECT_THAT(list_bound_names(bus), UnorderedElementsAre("GAR230"));
  EXPECT_THAT(list_bound_names(breaker), testing::Contains("EAS-GAR at GAR230"));
}

TEST_F(Lineage, BlockBindsBothLinesAfterAnUndeclaredExchangeOfNamesInTheSameSubstations) {
  const OperatorOrder line = make_block(OrderScope::zone, "ASH-BEL-1");
  replace_text("lines.csv", "ASH-BEL-1,", "Temporary,");
  replace_text("lines.csv", "ASH-BEL-2,", "ASH-BEL-1,");
  replace_text("lines.csv", "Temporary,", "ASH-BEL-2,");
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("ASH-BEL-1", "ASH-BEL-2"));
}

TEST_F(Lineage, BlockStaysOnItsLineAfterAnUndeclaredExchangeOfNames) {
  const OperatorOrder line = make_block(OrderScope::zone, "BEL-LIN");
  replace_text("lines.csv", "BEL-LIN,", "Temporary,");
  replace_text("lines.csv", "EAS-FEN,", "BEL-LIN,");
  replace_text("lines.csv", "Temporary,", "EAS-FEN,");
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("EAS-FEN"));
}

TEST_F(Lineage, BothSectionsAndTheRemainingBreakerKeepTheirBlocksAfterACutIn) {
  const OperatorOrder line = make_block(OrderScope::zone, "EAS-FEN");
  const OperatorOrder breaker = make_block(OrderScope::breaker, "EAS-FEN at FEN230");
  const std::string rows = directory.read_file("grid/lines.csv");
  const std::size_t start = rows.find("EAS-FEN,EAS230,");
  const std::string row = rows.substr(start, rows.find('\n', start) - start);
  replace_text("lines.csv", "EAS230,FEN230", "EAS230,LIN230");
  append_row("lines.csv", boost::replace_all_copy(row, "EAS", "LIN"));
  plan_grid();
  EXPECT_THAT(list_bound_names(line), UnorderedElementsAre("EAS-FEN", "LIN-FEN"));
  EXPECT_THAT(list_bound_names(breaker), UnorderedElementsAre("LIN-FEN at FEN230"));
}

TEST_F(Lineage, NewBreakerBlockBindsOnlyItsTargetAfterARepeatedConversion) {
  std::filesystem::copy(grid_path, get_path("original_grid"));
  append_row("buses.csv", "FEN_N1,Fenwick,230,0,0\nFEN_N2,Fenwick,230,0,0\nFEN230B,Fenwick,230,10,0");
  append_row("breakers.csv", "Q1,FEN230,FEN_N1,breaker,,\nQ2,FEN_N1,FEN_N2,breaker,,\nQ3,FEN_N2,FEN230B,breaker,,");
  replace_text("lines.csv", "EAS230,FEN230", "EAS230,FEN_N1");
  replace_text("lines.csv", "DAL230B,FEN230", "DAL230B,FEN_N2");
  plan_grid();
  const OperatorOrder first_block = make_block(OrderScope::breaker, "Q2");
  EXPECT_THAT(list_bound_names(first_block), UnorderedElementsAre("Q2"));
  for (int repetition = 0; repetition < 2; ++repetition) {
    run_planner({get_path("original_grid")});
    const std::vector<std::string> line_breakers = list_bound_names(first_block);
    ASSERT_EQ(line_breakers.size(), 2);
    for (const std::string& name : line_breakers) {
      EXPECT_THAT(list_bound_names(make_block(OrderScope::breaker, name)), UnorderedElementsAre(name));
    }
    const OperatorOrder line_block = make_block(OrderScope::breaker, line_breakers.front());
    plan_grid();
    EXPECT_THAT(list_bound_names(make_block(OrderScope::breaker, "Q2")), UnorderedElementsAre("Q2"));
    EXPECT_THAT(list_bound_names(first_block), testing::Contains("Q2"));
    EXPECT_THAT(list_bound_names(line_block), testing::AllOf(testing::Contains("Q2"), testing::SizeIs(2)));
  }
}

}  // namespace
}  // namespace wabp
