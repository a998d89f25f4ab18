#include "support/expected_failure.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::Each;
using testing::IsEmpty;

/// Single bolted faults in a small grid in which nothing has failed.
class BoltedFault : public testing::Test {
 protected:
  void write_loaded_line(int load_mw) const {
    directory_.write_file("substations.csv", fmt::format("name,x_km,y_km,kv,frequency_hz,load_mw,load_mvar\n"
                                                         "A,0,0,138,60,0,0\nB,60,0,138,60,{},{}\n",
                                                         load_mw, load_mw / 5));
    directory_.write_file("lines.csv", "name,from,to,r_pu,x_pu,b_pu\nAB,A,B,0.019,0.15,0.03\n");
    directory_.write_file("generators.csv", "substation,rating_mva,subtransient_x_pu\nA,600,0.2\n");
  }

  void write_line_with_two_infeeds() const {
    directory_.write_file("substations.csv",
                          "name,x_km,y_km,kv,frequency_hz,load_mw,load_mvar\nA,0,0,220,50,0,0\nB,60,0,220,50,150,20\n");
    directory_.write_file("lines.csv", "name,from,to,r_pu,x_pu,b_pu\nAB,A,B,0.005,0.05,0.03\n");
    directory_.write_file("generators.csv",
                          "substation,rating_mva,output_mw,subtransient_x_pu\nA,700,150,0.2\nB,300,0,0.2\n");
  }

  void write_step_up_unit(double rating_mva, double output_mw, double impedance_percent) const {
    directory_.write_file("substations.csv", "name,x_km,y_km,frequency_hz\nA,0,0,60\nB,60,0,60\n");
    directory_.write_file("buses.csv", "name,substation,kv,load_mw\nA345,A,345,800\nB345,B,345,0\nB22,B,22,0\n");
    directory_.write_file("lines.csv", "name,from,to,r_pu,x_pu,b_pu\nAB,A345,B345,0.0004,0.004,0.05\n");
    directory_.write_file("transformers.csv", fmt::format("name,from,to,rating_mva,impedance_percent,vector_group\n"
                                                          "T,B345,B22,{},{},YNd1\n",
                                                          rating_mva, impedance_percent));
    directory_.write_file("generators.csv", fmt::format("bus,rating_mva,output_mw,subtransient_x_pu\n"
                                                        "A345,5000,300,0.2\nB22,{},{},0.2\n",
                                                        rating_mva, output_mw));
  }

  /// The load's voltage drop across the transformer is 0.21 pu.
  void write_overloaded_transformer() const {
    directory_.write_file("substations.csv", "name,x_km,y_km,frequency_hz\nA,0,0,60\nB,60,0,60\n");
    directory_.write_file("buses.csv", "name,substation,kv,load_mw\nA345,A,345,800\nB345,B,345,0\nB138,B,138,0\n");
    directory_.write_file("lines.csv", "name,from,to,r_pu,x_pu,b_pu\nAB,A345,B345,0.0004,0.004,0.05\n");
    directory_.write_file("transformers.csv",
                          "name,from,to,rating_mva,impedance_percent,vector_group\nT,B345,B138,200,17,YNyn0\n");
    directory_.write_file("generators.csv",
                          "bus,rating_mva,output_mw,subtransient_x_pu\nA345,1500,550,0.2\nB138,800,250,0.2\n");
  }

  void write_small_transformer() const {
    directory_.write_file("substations.csv", "name,x_km,y_km,frequency_hz\nA,0,0,50\nB,60,0,50\n");
    directory_.write_file(
        "buses.csv", "name,substation,kv,load_mw,load_mvar\nA138,A,138,0,0\nB138,B,138,268,54\nB22,B,22,1.9,0.4\n");
    directory_.write_file("lines.csv", "name,from,to,r_pu,x_pu,b_pu\nAB,A138,B138,0.01,0.08,0.016\n");
    directory_.write_file("transformers.csv",
                          "name,from,to,rating_mva,impedance_percent,vector_group\nT,B138,B22,2,7,YNd1\n");
    directory_.write_file("generators.csv",
                          "bus,rating_mva,output_mw,subtransient_x_pu\nA138,600,270,0.2\nB22,2,0,0.2\n");
  }

  /// Simulates 17 faults, 21.6 degrees apart, and returns the reason of each that did not trip on time.
  std::vector<std::string> list_misses(std::string_view element, std::string_view type, bool has_waveforms,
                                       int resistance_ohm = 0, int trip_delay_ms = 0) const {
    const Scenario scenario = parse_scenario(
        fmt::format("seed = 1\nduration_ms = 17100\ngrid = {{case = '{}', waveforms = {}}}\nevent = [{{at_ms = 100, "
                    "action = 'fault', element_name = '{}', type = '{}', resistance_ohm = {}, repeat = 17, "
                    "every_ms = 1001}}]\nprotection.trip_delay_ms = {}",
                    directory_.get_path().string(), has_waveforms, element, type, resistance_ohm, trip_delay_ms),
        "bolted_fault.toml");
    const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {});
    EXPECT_THAT(format_violations(report), IsEmpty());
    EXPECT_EQ(report.faults.size(), 17);
    std::vector<std::string> misses;
    for (const FaultReport& fault : report.faults) {
      if (fault.outcome != FaultOutcome::on_time) {
        misses.emplace_back(fault.rejection        ? get_name(*fault.rejection)
                            : fault.refusal_reason ? get_name(*fault.refusal_reason)
                                                   : get_name(fault.outcome));
      }
    }
    return misses;
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(BoltedFault, OfALoadedStepUpTransformerTrips) {
  write_step_up_unit(700, 300, 14);
  for (const char* type : {"abc", "ag"}) {
    EXPECT_THAT(list_misses("T", type, true), IsEmpty()) << type;
    EXPECT_THAT(list_misses("T", type, false), IsEmpty()) << type;
  }
}

TEST_F(BoltedFault, OfAnOverloadedTransformerTrips) {
  write_overloaded_transformer();
  EXPECT_THAT(list_misses("T", "ag", false), IsEmpty());
}

TEST_F(BoltedFault, OfALoadedBusTrips) {
  write_loaded_line(200);
  for (const char* type : {"ag", "bc"}) {
    EXPECT_THAT(list_misses("B 138kV", type, true), IsEmpty()) << type;
    EXPECT_THAT(list_misses("B 138kV", type, false), IsEmpty()) << type;
  }
}

TEST_F(BoltedFault, BetweenTwoPhasesTripsAtFullLoadOfAWeakGrid) {
  write_loaded_line(270);
  for (const char* element : {"AB", "B 138kV"}) {
    EXPECT_THAT(list_misses(element, "bc", true),
                has_known_bug("the interlock withholds some faults of under three times the load", IsEmpty(),
                              testing::AllOf(Each("not_persistent"), testing::SizeIs(testing::Le(4)))))
        << element;
  }
}

using ResistiveFault = BoltedFault;

TEST_F(ResistiveFault, OfALoadedLineTripsAtEveryInceptionAngle) {
  write_line_with_two_infeeds();
  EXPECT_THAT(list_misses("AB", "ag", true, 480), IsEmpty());
  EXPECT_THAT(list_misses("AB", "ag", true, 242, 100), IsEmpty());
}

TEST_F(BoltedFault, OfATransformerOfAFewMvaTrips) {
  write_step_up_unit(4, 1, 9);
  for (const bool has_waveforms : {false, true}) {
    EXPECT_THAT(list_misses("T", "abc", has_waveforms), IsEmpty()) << has_waveforms;
  }
}

TEST_F(BoltedFault, OfATransformerOfTwoMvaTripsFromWaveforms) {
  write_small_transformer();
  EXPECT_THAT(list_misses("T", "abc", true),
              has_known_bug("a fault of about 0.4 pu stays under a small transformer's bound for inrush", IsEmpty(),
                            Each(testing::AnyOf("contradictory_evidence", "window_closed"))));
}

}  // namespace
}  // namespace wabp
