from eff import *
import glob,os,collections
d=sys.argv[1]; N=int(sys.argv[2]) if len(sys.argv)>2 else 5
J=[j for f in glob.glob(d+'/*/efforts.gz') if os.path.getsize(f)>100 for j in load(f)]
for turned in (False,True):
  A=collections.defaultdict(list)
  for j in J:
    R=[r for r in j if r[1]==turned]
    if len(R)<50: continue
    t=np.array([r[0] for r in R]); E=np.array([r[6] for r in R],float); c=np.cumsum([r[3] for r in R])
    for s in range(int(t[0])+2,int(t[-1])-1):
        mode=s*[1,2,3,4][s//5%4]%5
        a,b=s+.08,s+1.04; m=(t>a)&(t<b)
        th=np.sort(E[m,:,2].mean(0))[-3:].mean() if m.any() else np.nan
        A[mode].append(((np.interp(b,t,c)-np.interp(a,t,c))/(b-a),th))
  for m in sorted(A):
    x=np.array(A[m]); print(turned,m,len(x),'rate %.0f +- %.0f'%(x[:,0].mean(),x[:,0].std()/len(x)**.5),'median %.0f'%np.median(x[:,0]),'worst thefts %.0f'%np.nanmean(x[:,1]))
