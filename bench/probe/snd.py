from tl import *
D=sys.argv[1]
for nm,lo,hi in(('F',*map(int,sys.argv[2:4])),('R',*map(int,sys.argv[4:6]))):
  A={}
  for f in glob.glob(D+'/node*/trace-1.xz'):
    a=ld(f); h=a[a[:,0]==0]
    if len(h): A[h[0][1]]=a
  X=[];Y=[];nb=0
  for i,a in A.items():
    sp=a[(a[:,0]==1)&(a[:,9]>lo*1e6)&(a[:,9]<hi*1e6)]; sd={(r[2],r[3],r[4]):r[1] for r in a[a[:,0]==6].tolist()}
    own={(r[2],r[3],r[4]):r[5] for r in a[a[:,0]==2].tolist()}
    nb+=len(set(sp[sp[:,3]==2][:,2]))
    for r in sp[sp[:,3]==3].tolist():
        if (k:=(r[4],r[2],r[5])) in own: Y.append((own[k],r[10],r[9]-r[8]))
    for p in set(sp[sp[:,3]==2][:,4].tolist())&set(A):
        b=A[p]; got={(r[3],r[4]):r[5] for r in b[(b[:,0]==2)&(b[:,2]==i)].tolist()}
        for r in sp[(sp[:,3]==2)&(sp[:,4]==p)].tolist():
            if (r[2],r[5]) in got and (p,r[2],r[5]) in sd: X.append((got[r[2],r[5]],r[10],r[9]-r[8],sd[p,r[2],r[5]]-r[8]))
  X=np.array(X,float);Y=np.array(Y,float); print(nm,'msgs/batch',len(X)/nb,'mean bytes,cpu,wall,pack',X.mean(0).round(),'recv',Y.mean(0).round())
  for c in(1,2,3): print('  fit ns/B, us',np.polyfit(X[:,0]/1e3,X[:,c],1).round(2))
