function mpc = case3
mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [
  1 3 0   0  0 0 1 1 0 20 1 1.1 0.9;
  2 1 500 50 0 0 1 1 0 20 1 1.1 0.9;
  3 1 200 20 0 0 1 1 0 10 1 1.1 0.9;
];
mpc.gen = [1 0 0 Inf -Inf 1.02 100 1 10 0];
mpc.branch = [
  1 2 2 8 0 0 0 0 0    0 1 -360 360;
  1 2 2 8 0 0 0 0 0    0 0 -360 360;
  2 3 0 4 0 0 0 0 0.98 0 1 -360 360;
];
mpc.bus_name = {'North'; 'O''Neill HV'; 'O''Neill LV'};
define_constants;
base_ohm = mpc.bus(1, BASE_KV)^2 / mpc.baseMVA;
mpc.branch(:, [BR_R BR_X]) = mpc.branch(:, [BR_R BR_X]) / base_ohm;  % from ohms
mpc.bus(2:end, [PD, QD]) = mpc.bus(2:end, [PD, QD]) ...
  / 1e3;
